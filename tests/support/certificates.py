"""Certificates for the API over HTTPS."""

import datetime
import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec


class Authority:
    """`path` gets the authority's own certificate."""

    def __init__(self, path):
        self.path, self._key = path, ec.generate_private_key(ec.SECP256R1())
        path.write_bytes(self._sign_certificate(path.name, self._key, x509.BasicConstraints(True, None)))

    def issue_certificate(self, directory, host="127.0.0.1"):
        """Write api.key and api.pem into `directory`."""
        key = ec.generate_private_key(ec.SECP256R1())
        name = x509.IPAddress(ipaddress.ip_address(host)) if host[0].isdigit() else x509.DNSName(host)
        key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        (directory / "api.key").write_bytes(key.private_bytes(*key_format))
        (directory / "api.pem").write_bytes(self._sign_certificate(host, key, x509.SubjectAlternativeName([name])))

    def enable_https(self, site_directory, host="127.0.0.1"):
        self.issue_certificate(site_directory, host)
        with (site_directory / "peer.toml").open("a") as file:
            file.write('api_tls_certificate = "api.pem"\napi_tls_key = "api.key"\n')

    def _sign_certificate(self, common_name, key, extension):
        now, margin = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
        issuer, subject = (x509.Name.from_rfc4514_string(f"CN={name}") for name in (self.path.name, common_name))
        builder = x509.CertificateBuilder(
            issuer, subject, key.public_key(), x509.random_serial_number(), now - margin, now + margin
        )
        certificate = builder.add_extension(extension, critical=False).sign(self._key, hashes.SHA256())
        return certificate.public_bytes(serialization.Encoding.PEM)
