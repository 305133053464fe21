# Publishes a release when its tag is pushed. docs/operators/installing.md says what the repository needs for that.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  build:
    runs-on: ubuntu-latest
    timeout-minutes: 360
    container:
      image: debian:bookworm
      # Tuning the program makes network namespaces, and the tests run containers.
      options: --privileged
    steps:
      - run: apt-get update && apt-get install -y --no-install-recommends ca-certificates git nodejs
      - uses: actions/checkout@v4
      - name: Build every artefact, and run a cluster from each
        run: ./run test dist
      - name: Sign the repository for apt
        env:
          KEY: ${{ secrets.APT_SIGNING_KEY }}
        run: |
          test "$GITHUB_REF_NAME" = "v$(target/static/x86_64/cobble --version | cut -d' ' -f2)"
          umask 077 && printenv KEY >"$RUNNER_TEMP/key"
          COBBLE_SIGNING_KEY=$RUNNER_TEMP/key packaging/pack target/dist target/static/{x86_64,aarch64}/cobble
        shell: bash
      - uses: actions/upload-artifact@v4
        with:
          name: dist
          path: target/dist

  publish:
    needs: build
    runs-on: ubuntu-latest
    environment: github-pages
    permissions:
      contents: write
      id-token: write
      packages: write
      pages: write
    env:
      GH_TOKEN: ${{ github.token }}
    steps:
      - uses: actions/download-artifact@v4
        with:
          name: dist
      - name: The files
        run: gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --generate-notes cobble* compose.yaml SHA256SUMS
      - name: The image, for both processors
        run: |
          printenv GH_TOKEN | buildah login --username "$GITHUB_ACTOR" --password-stdin ghcr.io
          buildah manifest create both
          for archive in cobble-*-image-*.tar; do buildah manifest add both "docker-archive:$archive"; done
          for tag in "${GITHUB_REF_NAME#v}" latest; do
            buildah manifest push --all both "docker://ghcr.io/${GITHUB_REPOSITORY,,}:$tag"
          done
      - uses: actions/upload-pages-artifact@v3
        with:
          path: apt
      - uses: actions/deploy-pages@v4
