/** A society's portal: a real OpenID Connect provider, at which anyone can sign in under any membership number. */
import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import Provider from "oidc-provider";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";

const FORM = `<!doctype html><title>Portal</title><form><label>Number <input name="account"></label>
<button>Enter</button><button name="cancel">Cancel</button></form>`;

/** Starts a portal that knows the code page at an address. `flags` and `env` are for `hustings roll serve`. */
export async function startPortal(codePage: string, host = "127.0.0.1") {
  const server = createServer().listen(0, host);
  await once(server, "listening");
  const url = `http://${host}:${(server.address() as AddressInfo).port}`;
  const client = { client_id: "hustings", client_secret: randomUUID(), redirect_uris: [`${codePage}/signed-in`] };
  const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
  const provider = new Provider(url, {
    clients: [client],
    jwks: { keys: [key] },
    cookies: { keys: [randomUUID()] },
    pkce: { required: () => true },
    features: { devInteractions: { enabled: false } },
    findAccount: (_, accountId) => ({ accountId, claims: () => ({ sub: accountId }) }),
    ttl: { AccessToken: 600, Grant: 600, IdToken: 600, Interaction: 600, Session: 600 },
  });

  async function interact(request: IncomingMessage, response: ServerResponse) {
    const fields = new URL(request.url ?? "", url).searchParams;
    const accountId = fields.get("account");
    if (fields.has("cancel")) return provider.interactionFinished(request, response, { error: "access_denied" });
    if (!accountId) return void response.setHeader("Content-Type", "text/html").end(FORM);
    const grant = new provider.Grant({ accountId, clientId: client.client_id });
    grant.addOIDCScope("openid");
    const consent = { grantId: await grant.save() };
    await provider.interactionFinished(request, response, { login: { accountId }, consent });
  }
  const rest = provider.callback();
  server.on("request", (request: IncomingMessage, response: ServerResponse) => {
    void (request.url?.startsWith("/interaction/") ? interact : rest)(request, response);
  });
  return {
    url,
    flags: ["--client-id", client.client_id],
    env: { HUSTINGS_CLIENT_SECRET: client.client_secret },
    stop: () => server.close().closeAllConnections(),
  };
}

/** Goes from the voting page to the portal. */
export const goToPortal = (page: Page) => page.getByRole("link", { name: en.signIn.replace("{name}", "") }).click();

/** Signs in at the portal. */
export async function enterPortal(page: Page, account: string): Promise<void> {
  await page.getByLabel("Number", { exact: true }).fill(account);
  await page.getByRole("button", { name: "Enter" }).click();
}
