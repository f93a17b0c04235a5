# The peer and the commands. Build it from the repository's root; docs/containers.md has the steps.

ARG PYTHON_VERSION=3.11

# This image has the C compiler that the delta coder needs.
FROM python:${PYTHON_VERSION} AS build
WORKDIR /source
COPY pyproject.toml README.md ./
COPY src src
RUN python -m venv /opt/swarmledger && /opt/swarmledger/bin/pip install --no-cache-dir .

FROM python:${PYTHON_VERSION}-slim
COPY --from=build /opt/swarmledger /opt/swarmledger
ENV PATH=/opt/swarmledger/bin:$PATH
# A numeric user lets Kubernetes verify runAsNonRoot.
USER 10001:10001
EXPOSE 7400 7401
ENTRYPOINT ["swarmledger"]
CMD ["run", "/site"]
