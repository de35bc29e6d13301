// Package http serves the HTTP API of docs/reference/api.md, as an adapter over package service.
//
// Invariants:
//   - Each route declares who may use it and which query parameters it takes. Any other
//     parameter or JSON member is an error.
//   - A path is never cleaned, because it holds a key.
//   - A request body is read only within the service's memory budget, and a slow client is
//     disconnected.
//   - A scan's cursor holds no server state, so any node can continue the scan.
//   - The routes of quickPatterns also run in TryServeHTTP, where nothing may wait or have an effect before an error.
//
// New returns an http.Handler for one listener. The caller owns the http.Server and TLS. To add
// an endpoint, add a row to buildRoutes. A handler from another package, such as that of
// /metrics, is attached with Config.Mounts.
package http
