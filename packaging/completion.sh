# shellcheck shell=bash
eval "$(handoff completion bash)"
