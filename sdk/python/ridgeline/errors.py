class Error(Exception):
    """`code` is one of docs/errors.md. For a forged proof, `verdict` names the step of docs/formats.md that failed."""

    def __init__(self, code: str, detail: str, verdict: str | None = None) -> None:
        super().__init__(code, detail, verdict)
        self.code, self.detail, self.verdict = code, detail, verdict

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"
