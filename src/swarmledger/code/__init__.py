"""A study's training code at one site: its archive, the site's approvals, and reviews. Nothing here runs it."""
