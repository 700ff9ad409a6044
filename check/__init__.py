"""An independent check of Holdfast's promises, written from its documents alone. See README.md."""
