"""The delay from a raw picture to a browser's screen."""
