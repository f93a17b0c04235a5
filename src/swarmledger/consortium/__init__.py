"""What a consortium's site does for its studies: consent, founding, membership and resource limits."""
