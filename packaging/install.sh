#!/bin/sh
# Installs both programs, the shell completions and the systemd unit under PREFIX.
# In a release archive it needs no argument. Usage: install.sh [PROGRAM]
set -eu
here=$(dirname "$0")
program=${1:-$here/hustings}
prefix=${PREFIX:-/usr/local}

# put MODE PATH installs standard input. The rename lets it replace a running program.
put() {
	target=${DESTDIR:-}$prefix/$2
	mkdir -p "$(dirname "$target")"
	cat >"$target.new"
	chmod "$1" "$target.new"
	mv -f "$target.new" "$target"
}

"$program" version
put 755 bin/hustings <"$program"
put 755 bin/hustings-lab <"$program-lab"
"$program" completion bash | put 644 share/bash-completion/completions/hustings
"$program" completion zsh | put 644 share/zsh/site-functions/_hustings
"$program" completion fish | put 644 share/fish/vendor_completions.d/hustings.fish
if [ "$(uname)" = Linux ]; then
	sed "s|/usr/local/bin/|$prefix/bin/|" "$here/hustings@.service" | put 644 lib/systemd/system/hustings@.service
	put 644 lib/sysusers.d/hustings.conf <"$here/hustings.sysusers"
fi
echo "Installed ${DESTDIR:-}$prefix/bin/hustings"
