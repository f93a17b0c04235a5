"""The tables and plots that `report` writes."""
