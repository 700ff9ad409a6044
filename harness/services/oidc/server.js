// node server.js PORT ALGORITHM CLIENTS CALLBACK: each client gets a token for itself, with the groups that CLIENTS gives it.
// The client `holdfast` signs people in by the provider's own pages, which take any password. CLIENTS has their groups too.
import { generateKeyPairSync } from "node:crypto";
import Provider from "oidc-provider";

const [port, alg, clientsJson, callback] = process.argv.slice(2);
const groups = JSON.parse(clientsJson);
const { privateKey } = alg.startsWith("ES")
  ? generateKeyPairSync("ec", { namedCurve: `P-${alg.slice(2)}` })
  : generateKeyPairSync("rsa", { modulusLength: 2048 });

const holdfast = {
  client_id: "holdfast",
  client_secret: "a secret: 100%",
  id_token_signed_response_alg: alg,
  redirect_uris: [callback],
};

new Provider(`http://127.0.0.1:${port}`, {
  jwks: { keys: [privateKey.export({ format: "jwk" })] },
  enabledJWA: { idTokenSigningAlgValues: [alg] },
  clients: Object.keys(groups).map((name) => ({
    client_id: name,
    client_secret: "secret",
    grant_types: ["client_credentials"],
    id_token_signed_response_alg: alg,
    redirect_uris: [],
    response_types: [],
  })).concat(callback ? [holdfast] : []),
  pkce: { required: () => true },
  extraTokenClaims: (_, token) => ({ groups: groups[token.accountId ?? token.clientId] }),
  features: {
    devInteractions: { enabled: Boolean(callback) },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      enabled: true,
      useGrantedResource: () => true,
      getResourceServerInfo: (_, audience) => ({ audience, scope: "", accessTokenFormat: "jwt", jwt: { sign: { alg } } }),
    },
  },
}).listen(Number(port), "127.0.0.1");
