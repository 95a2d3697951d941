# shellcheck shell=bash
# Bash completion. The program knows its commands, flags and names; with none to offer, files will do.

_caravan() {
  mapfile -t COMPREPLY < <(timeout 2 "${1/#\~/$HOME}" complete "${COMP_LINE:0:COMP_POINT}" 2>/dev/null)
}

complete -o default -F _caravan caravan
