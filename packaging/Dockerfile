# One image for memory servers, keepers, gateways, archivers, the commands and etcd. In a checkout:
#
#   docker build -f packaging/Dockerfile -t tessera:0.5.0 .
FROM debian:12-slim AS build
COPY . /tessera
RUN /tessera/run deb

FROM debian:12-slim
COPY --from=build /tessera/dist /tmp/dist
RUN apt-get update \
 && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends /tmp/dist/*.deb etcd-client etcd-server \
 && rm -rf /tmp/dist /var/lib/apt/lists/*
ENV TESSERA_CONFIG=/etc/tessera/cluster.toml
USER 10001:10001
CMD ["tessera", "--help"]
