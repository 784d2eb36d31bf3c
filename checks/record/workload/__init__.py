"""The clients. Each is a process that records what it sent, when, and what came back."""
