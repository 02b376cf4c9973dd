"""A black-box recorder and checker of HST's promises. See docs/internals/audit.md."""
