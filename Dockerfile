# One image for every role. deploy/compose/ runs a cluster of three zones from it.

# The Makefile pins the same version.
FROM rust:1.95.0-bookworm AS build
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install -y --no-install-recommends clang libclang-dev libprotobuf-dev protobuf-compiler \
    && rm -rf /var/lib/apt/lists/*
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY workloads workloads
COPY scripts scripts
# A profile-guided build needs less CPU, and takes twice as long to make.
ARG PGO=false
# For `--version`, since .git is not copied: --build-arg LEDGERLINE_COMMIT=$(git rev-parse HEAD)
ARG LEDGERLINE_COMMIT
RUN if [ "$PGO" = true ]; then \
        scripts/setup.sh pgo && scripts/build-pgo.sh \
        && install -D target/pgo/ledgerline target/release/ledgerline; \
    else \
        cargo build --release --locked -p ledgerline; \
    fi

FROM debian:bookworm-slim
# `ledgerline psql` runs psql. An archive on S3 needs the public authorities' certificates.
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates postgresql-client \
    && rm -rf /var/lib/apt/lists/*
# A new volume takes its owner from the folder that it is mounted on.
RUN useradd --uid 7400 ledgerline \
    && install -d -o ledgerline -m 700 /var/lib/ledgerline /etc/ledgerline/secrets
COPY --from=build /src/target/release/ledgerline /usr/local/bin/
USER 7400
# SQL clients, other nodes, and metrics with the console.
EXPOSE 5432 7400 7401
ENTRYPOINT ["ledgerline"]
CMD ["--help"]
