# Trainers on other machines

## Problem

A trainer on a GPU node needed an SSH tunnel and a copy of `api.token`. That token casts the site's votes, and changing it took a restart of the peer.

## Tokens

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Validity | A token is valid while a file named by its SHA-256 exists. Each request reads it. | A table in the peer that the commands reload: a revocation during the peer's start could be missed. |
| Location | The site's directory, also for a consortium's studies | The study's directory: an unknown token would cost a lookup in every study, and one frozen volume would block all. |
| Rights | One allowlist of methods and paths (`api/access.py`) | Everything but the proposals: each new route would be open by default. |
| Open requests | Their record is read again every 2 s. | Only new requests: a revoked lease would keep the rounds waiting, and a long poll would get the next model. |

## HTTPS

- **The site's own commands pin the certificate.** They connect to `api_listen`, which the certificate rarely names. Remote clients verify the issuer and the host name as usual.
- **The peer reads the files for each connection.** Otherwise a renewal would break the pinned commands until a restart.
- **The peer accepts the sockets itself.** With `create_server(ssl=...)`, the limit on connections would see none before the end of its handshake. This also lets it answer a plaintext request with an error, where a client would otherwise retry a reset connection forever.
- **Session tickets look like a response.** The client stops an upload once the socket is readable, and TLS 1.3 sends tickets after the handshake. The peer sends none, but a TLS proxy does. So the client checks for a byte of the response, and uses no shared memory behind such a proxy.
- **A failed verification is permanent.** A wrong `SWARMLEDGER_CA_FILE` raises at once, like a wrong token.

The throughput of HTTPS was not measured.
