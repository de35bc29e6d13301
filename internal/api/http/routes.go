package http

import (
	"strings"

	"github.com/hulvane/epilog/internal/service"
)

func buildRoutes() []route {
	const read = "min_index timeout max_staleness consistency "
	const selector = "site region role min_percent "
	var routes []route
	add := func(endpoint string, access access, parameters string, serve func(*exchange) error) {
		method, pattern, _ := strings.Cut(endpoint, " ")
		routes = append(routes, route{
			method: method, pattern: pattern, access: access, parameters: strings.Fields(parameters), serve: serve,
		})
	}
	addChange := func(endpoint, parameters string, serve func(*exchange) error) {
		add(endpoint, accessAdmin, parameters+" message", passMessage(serve))
	}
	add("GET /v1/kv/*", accessReader, read+"index", serveGet)
	add("PUT /v1/kv/*", accessWriter, "timeout message ttl", servePut)
	add("DELETE /v1/kv/*", accessWriter, "timeout message", serveDelete)
	add("POST /v1/txn", accessWriter, "timeout", serveTxn)
	add("POST /v1/read", accessReader, read+"index", serveRead)
	add("GET /v1/scan", accessReader, read+"index prefix limit cursor versions", serveScan)
	add("GET /v1/match/prefix", accessReader, read+"index prefix subject", serveMatchPrefix)
	add("GET /v1/match/cidr", accessReader, read+"index prefix address", serveMatchCIDR)
	add("GET /v1/watch", accessReader, read+"prefix from_index progress_only", serveWatch)
	add("GET /v1/ruleset", accessReader, read+"prefix removed_since removed_start", serveRuleSet)
	add("POST /v1/ruleset/check", accessReader, read, serveRuleSetCheck)
	add("GET /v1/audit", accessAdmin, read+"since prefix author", serveAudit)
	add("GET /v1/history", accessReader, read+"index prefix limit key_limit count_deleted", serveHistory)
	add("GET /v1/keys", accessReader, read+"index prefix limit after before", serveKeys)
	add("GET /v1/caller", accessReader, "", serveCaller)
	add("GET /v1/backup", accessAdmin, read, serveBackup)

	add("GET /healthz", accessPublic, "", serveHealth)
	add("GET /readyz", accessPublic, "", serveReadiness)
	add("GET /v1/status", accessStatus, "", serveStatus)
	add("GET /v1/fleet/status", accessRoster, "site region role reuse", serveFleetStatus)
	add("GET /v1/fleet/wait", accessRoster, selector+"index timeout names_only render_prefix", serveFleetWait)
	add("POST /v1/fleet/verify", accessAdmin, selector+"timeout", serveFleetVerify)
	add("PUT /v1/renderers", accessReader, "", passBody(serveRendererReport))
	add("DELETE /v1/renderers", accessReader, "output", serveRemoveRenderer)

	add("GET /v1/sites", accessRoster, read, serveList((*service.Read).ListSites))
	addChange("POST /v1/sites", "", passBody(serveAddSites))
	addChange("DELETE /v1/sites/*", "", serveDeleteByName((*service.Service).RetireSite))
	addChange("POST /v1/sites/*/maintenance", "", passBody(serveSetMaintenance))
	addChange("POST /v1/sites/*/revoke", "", passBody(serveRevokeCertificates))
	add("GET /v1/tokens", accessAdmin, read, serveList((*service.Read).ListTokens))
	addChange("POST /v1/tokens", "", passBody(serveCreateToken))
	addChange("POST /v1/tokens/*/rotate", "", passBody(serveRotateToken))
	addChange("DELETE /v1/tokens/*/previous", "", serveDeleteByName((*service.Service).RevokePreviousSecrets))
	addChange("DELETE /v1/tokens/*", "", serveDeleteByName((*service.Service).RevokeToken))
	add("GET /v1/guards", accessReader, read, serveList((*service.Read).ListGuards))
	addChange("POST /v1/guards", "", serveSetPolicy((*service.Service).SetGuard))
	addChange("DELETE /v1/guards", "prefix", serveDeleteByPrefix((*service.Service).DeleteGuard))
	add("GET /v1/freezes", accessReader, read, serveList((*service.Read).ListFreezes))
	addChange("POST /v1/freezes", "", serveSetPolicy((*service.Service).SetFreeze))
	addChange("DELETE /v1/freezes", "prefix", serveDeleteByPrefix((*service.Service).DeleteFreeze))
	add("GET /v1/versioned", accessReader, read, serveList((*service.Read).ListVersioned))
	addChange("POST /v1/versioned", "", serveSetPolicy((*service.Service).MarkVersioned))
	addChange("DELETE /v1/versioned", "prefix", serveDeleteByPrefix((*service.Service).UnmarkVersioned))
	add("GET /v1/members", accessRoster, "", serveListMembers)
	addChange("POST /v1/members", "", passBody(serveChangeMembers))
	return routes
}
