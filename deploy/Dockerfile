# From the repository's root: docker build --file deploy/Dockerfile --tag windlass:VERSION .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --bin windlass

# It has glibc, CA certificates and no shell.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/release/windlass /usr/local/bin/windlass
USER 65532:65532
EXPOSE 8181 8581 9000
ENTRYPOINT ["/usr/local/bin/windlass"]
