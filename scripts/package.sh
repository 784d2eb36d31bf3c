#!/bin/bash
# Packs a built program, with the guides and deploy/, as a tarball and as a Debian package.
#
#   scripts/package.sh BINARY FOLDER
#
# MAINTAINER names the package's maintainer. REVISION numbers a later package of the same release.
set -euo pipefail
umask 022
(($# == 2)) || { echo "usage: $0 BINARY FOLDER" >&2; exit 2; }
binary=$(realpath -e "$1")
out=$(realpath -m "$2")
cd "$(dirname "$0")/.."
mkdir -p "$out"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

release=$("$binary" --version | sed -n '1s/^ledgerline //p')
# Files take the commit's date, so that the same program gives the same packages.
export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}

copy_guides() { find README.md CHANGELOG.md docs -type f -exec install -D -m 644 {} "$1/{}" \;; }
copy_examples() { install -D -m 644 -t "$1" deploy/*.*; }

make_tarball() {
    local name
    name=ledgerline-$release-linux-$(uname -m)
    install -D "$binary" "$work/$name/ledgerline"
    copy_guides "$work/$name"
    copy_examples "$work/$name/deploy"
    tar -C "$work" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" \
        -czf "$work/$name.tar.gz" "$name"
    deliver "$name.tar.gz"
}

# Prints the packages of the shared libraries that the program needs.
libraries() (
    # The tool insists on a source package's control file.
    cd "$work" && mkdir debian && touch debian/control
    dpkg-shlibdeps -O root/usr/bin/ledgerline | sed -n 's/^shlibs:Depends=//p'
)

make_debian_package() {
    local root=$work/root version=$release-${REVISION:-1} architecture needed
    architecture=$(dpkg --print-architecture)
    install -D "$binary" "$root/usr/bin/ledgerline"
    install -D -m 644 -t "$root/lib/systemd/system" deploy/ledgerline@.service
    copy_guides "$root/usr/share/doc/ledgerline"
    copy_examples "$root/usr/share/ledgerline"
    sed -i 's|/usr/local/bin/|/usr/bin/|' "$root"/{lib/systemd/system,usr/share/ledgerline}/ledgerline@.service
    ln -s ../../ledgerline "$root/usr/share/doc/ledgerline/deploy"

    install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm,postrm}
    needed=$(libraries)
    sed -e "s|@VERSION@|$version|; s|@ARCHITECTURE@|$architecture|; s#@LIBRARIES@#$needed#" \
        -e "s|@MAINTAINER@|${MAINTAINER:-Ledgerline <root@localhost>}|" \
        -e "s|@SIZE@|$(du -sk --apparent-size "$root" | cut -f1)|" deploy/debian/control >"$root/DEBIAN/control"
    (cd "$root" && find lib usr -type f -print0 | LC_ALL=C sort -z | xargs -0 md5sum >DEBIAN/md5sums)
    dpkg-deb --root-owner-group --build "$root" "$work" >/dev/null
    deliver "ledgerline_${version}_$architecture.deb"
}

deliver() { mv "$work/$1" "$out/" && echo "$out/$1"; }

make_tarball
if command -v dpkg-shlibdeps >/dev/null; then
    make_debian_package
else
    echo "No Debian package was made, since that needs dpkg-dev." >&2
fi
