# Sourced from the repository's root. Installs whatever the checks need and a Debian machine with Rust lacks.
target_dir=$(realpath -m "${CARGO_TARGET_DIR:-target}")
venv=$target_dir/venv
javascript=$target_dir/javascript
PATH=$target_dir/tools/bin:$PATH:/usr/sbin

install_packages() {
    # Each program that the checks run, and the Debian package that has it.
    local -A packages=(
        [cc]=build-essential
        [chromium]=chromium
        [chronyd]=chrony
        [dpkg-shlibdeps]=dpkg-dev
        [git]=git
        [ip]=iproute2
        [nft]=nftables
        [node]=nodejs
        [npm]=npm
        [openssl]=openssl
        [ping]=iputils-ping
        [prometheus]=prometheus
        [ps]=procps
        [python3]=python3
        [systemd-analyze]=systemd
        [traceroute]=traceroute
    )
    local program missing=() as_root=()
    for program in "${!packages[@]}"; do
        command -v "$program" >/dev/null || missing+=("${packages[$program]}")
    done
    python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
    ((${#missing[@]})) || return 0
    ((EUID == 0)) || as_root=(sudo)
    "${as_root[@]}" apt-get update -qq
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq -y --no-install-recommends "${missing[@]}"
}

install_rust_tools() {
    cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
    cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
    cargo nextest show-config version >/dev/null 2>&1 && return
    env -u CARGO_TARGET_DIR cargo install --locked --root "$target_dir/tools" cargo-nextest@0.9.143
}

# The Python client and its tools, in $venv.
install_python() {
    local wanted
    wanted=$(cat .ci/requirements.txt clients/python/pyproject.toml - <<<"$PWD" | sha256sum)
    [[ $(cat "$venv/installed" 2>/dev/null) != "$wanted" ]] || return 0
    python3 -m venv --clear "$venv"
    "$venv/bin/pip" install --quiet --disable-pip-version-check \
        --requirement .ci/requirements.txt --editable clients/python
    echo "$wanted" >"$venv/installed"
}

# The JavaScript library's linter and type checker, in $javascript.
install_javascript() {
    node --no-warnings --experimental-websocket -e 'WebSocket' 2>/dev/null ||
        { echo "The tests need Node 20.10 or later, which Debian has from release 13 on." >&2 && return 1; }
    mkdir -p "$javascript"
    cp .ci/javascript/* "$javascript"
    cmp --silent "$javascript/package-lock.json" "$javascript/installed" && return
    npm ci --prefix "$javascript" --silent --ignore-scripts --no-audit --no-fund
    cp "$javascript/package-lock.json" "$javascript/installed"
}

install_packages
install_javascript
install_rust_tools
install_python
