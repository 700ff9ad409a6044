# Login by browser

## The problem
Trino's clients could not open a browser, so people pasted tokens that expired soon, or never. Trino keeps a login in its one
coordinator's memory. Here any step may reach any coordinator, and any may be lost.

## Where a login's state is
| option | verdict |
|---|---|
| In the coordinator that began it | Lost with it, and needs a sticky load balancer. |
| In the ledger, from the 401 on | Strangers could fill etcd. |
| **Nowhere, until the provider has vouched for somebody** | The client holds a random secret, whose hash is the `state`. The browser holds PKCE's verifier in a cookie. Only the finished token is stored, encrypted, under the hash. |

The price is that a refusal by the provider is shown in the browser alone, and the client waits until its own timeout.

## A page that asks
In Trino's protocol whoever gets a 401 has a link, and receives the token of whoever follows it. A provider that remembers its user
asks nothing. So our link opens a page that asks first, and its `POST` is refused from other sites. A link straight to the provider comes back without the cookie.

## The library
`oauth2`, on which `openidconnect` builds, needs `rand` 0.8, which would turn on a feature of a `getrandom` beneath `object_store` and DataFusion.
`async-oauth2` uses the `reqwest`, `sha2` and `base64` that we already build, and adds one crate. Tokens are checked by the code that checks every request's.

## Not built
Refresh tokens. A client would hold a token of our own making, which every node would have to renew, and providers that rotate refresh tokens allow only one node to do so.
