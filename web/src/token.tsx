export interface Access {
  bearer: string;
  onToken(bearer: string): void;
}

export function TokenForm({ scopes, bearer, onToken }: Access & { scopes: string }) {
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    onToken(String(new FormData(event.currentTarget as HTMLFormElement).get("token")).trim());
  };
  return (
    <form class="panel token" onSubmit={submit}>
      <h2>{bearer ? "That token does not allow this" : "This gateway needs a token"}</h2>
      <p class="note">
        Its operator makes one with <code>ridgeline token add NAME --scope {scopes}</code>
        <br />A demo prints one as it starts.
      </p>
      <input name="token" type="password" aria-label="Token" placeholder="rlt_…" pattern="\s*[!-~]+\s*" required />
      <button type="submit">Use this token</button>
    </form>
  );
}
