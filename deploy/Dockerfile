# From the repository's root: docker build --file deploy/Dockerfile --tag holdfast .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY .cargo .cargo
COPY crates crates
COPY harness/services/store_proxy harness/services/store_proxy
RUN cargo build --profile dist --locked --package holdfast && strip target/dist/holdfast

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/dist/holdfast /usr/local/bin/
USER 65532:65532
EXPOSE 8080
# No shell in between, so that SIGTERM reaches the node and it drains.
ENTRYPOINT ["holdfast"]
