package ownership

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// longLifetime outlasts a run, and any clock fault.
const longLifetime = 100 * time.Hour

var (
	// subprefixes are appended to a root. Each gets marked and unmarked, and has the keys keyNames.
	subprefixes = []string{"/", "/n/", "/n/m/", "/x/"}
	keyNames    = []string{"1", "2", "3"}
	tags        = []string{"blue", "green", "red"}
	// fixedDeadlines recur, so that an expires_at can equal its entry's. The first has passed.
	fixedDeadlines = []int64{1e15, 4e15, 4e15, 4.1e15}
)

// generator draws the commands of one root. Few keys and values make commands collide, and inputs recur.
type generator struct {
	random *rand.Rand
	root   string
	// isLongLived keeps the root's outermost prefix marked, and makes most commands address it.
	isLongLived bool
	// inputs holds the latest input of each prefix.
	inputs map[string]map[string]value
}

func newGenerator(seed, stream uint64, root string, isLongLived bool) *generator {
	return &generator{rand.New(rand.NewPCG(seed, stream)), root, isLongLived, map[string]map[string]value{}}
}

func (g *generator) drawChance(percent int) bool { return g.random.IntN(100) < percent }

func drawElement[T any](g *generator, list []T) T { return list[g.random.IntN(len(list))] }

func (g *generator) drawPrefix() string {
	if g.drawChance(25) || g.isLongLived && g.drawChance(60) {
		return g.root + subprefixes[0]
	}
	return g.root + drawElement(g, subprefixes)
}

func (g *generator) drawPermanentValue() value {
	return value{Text: drawElement(g, []string{"a", "b"})}
}

func (g *generator) drawShortLifetime() time.Duration {
	return time.Duration(50+g.random.IntN(1000)) * time.Millisecond
}

func (g *generator) drawValueWithTTL() value {
	drawn := g.drawPermanentValue()
	if drawn.TTL = longLifetime; g.drawChance(35) {
		drawn.TTL = g.drawShortLifetime()
	}
	return drawn
}

func (g *generator) drawEntry() value {
	drawn := g.drawPermanentValue()
	switch percent := g.random.IntN(100); {
	case percent < 25:
		return g.drawValueWithTTL()
	case percent < 40:
		drawn.ExpiresAt = drawElement(g, fixedDeadlines)
	case percent < 45:
		drawn.ExpiresAt = time.Now().Add(g.drawShortLifetime()).UnixMicro()
	}
	return drawn
}

// drawInput repeats the latest input of prefix, changes one of its keys, or draws a new one.
func (g *generator) drawInput(prefix string) map[string]value {
	var keys []string
	includesNested := g.drawChance(30)
	for _, subprefix := range subprefixes {
		if nested := g.root + subprefix; nested == prefix || includesNested && strings.HasPrefix(nested, prefix) {
			for _, name := range keyNames {
				keys = append(keys, nested+name)
			}
		}
	}
	input := maps.Clone(g.inputs[prefix])
	switch percent := g.random.IntN(100); {
	case input == nil || percent < 40:
		input = map[string]value{}
		for _, key := range keys {
			if g.drawChance(60) {
				input[key] = g.drawEntry()
			}
		}
	case percent < 55:
		input[drawElement(g, keys)] = g.drawEntry()
	case percent < 65:
		delete(input, drawElement(g, keys))
	}
	g.inputs[prefix] = input
	return maps.Clone(input)
}

func (g *generator) drawCommand() *command {
	prefix := g.drawPrefix()
	key := g.root + drawElement(g, subprefixes) + drawElement(g, keyNames)
	var c command
	switch percent := g.random.IntN(100); {
	case percent < 9:
		c = command{Kind: kindPut, Key: key, Value: g.drawPermanentValue()}
	case percent < 23:
		c = command{Kind: kindPut, Key: key, Value: g.drawValueWithTTL(), HasOverride: g.drawChance(15)}
	case percent < 24:
		c = command{Kind: kindImport, Key: key, Value: g.drawValueWithTTL()}
	case percent < 25:
		key = prefix + drawElement(g, keyNames)
		c = command{Kind: kindVersionedPut, Prefix: prefix, Key: key, Value: g.drawPermanentValue()}
	case percent < 31:
		c = command{Kind: kindDelete, Key: key}
	case percent < 35:
		c = command{Kind: kindDeletePrefix, Prefix: prefix}
	case percent < 37:
		c = command{Kind: kindDiff, Prefix: prefix, Input: g.drawInput(prefix), HasPrune: g.drawChance(30)}
	case percent < 69:
		c = g.drawApply(prefix)
	case percent < 92:
		c = g.drawRollback(prefix)
	case percent < 95:
		c = command{Kind: kindMark, Prefix: prefix}
	case percent < 98 && (!g.isLongLived || prefix != g.root+subprefixes[0]):
		c = command{Kind: kindUnmark, Prefix: prefix}
	default:
		return g.drawCommand()
	}
	// A process costs far more than a request, so most commands that have an HTTP form use that.
	c.UsesHTTP = c.buildTransaction() != nil && (g.drawChance(*httpPercent) || c.Kind == kindVersionedPut)
	return &c
}

func (g *generator) drawApply(prefix string) command {
	c := command{
		Kind: kindApply, Prefix: prefix, Input: g.drawInput(prefix), HasYes: g.drawChance(60),
		HasDeleteAdded: g.drawChance(6), HasDuplicateKey: g.drawChance(1),
	}
	hasNestedKey := slices.ContainsFunc(listKeys("", c.Input), func(key string) bool {
		return strings.Contains(strings.TrimPrefix(key, prefix), "/")
	})
	c.HasPrune = g.drawChance(15) || hasNestedKey && g.drawChance(60)
	if g.drawChance(25) {
		c.Tag = drawElement(g, tags)
	}
	if g.drawChance(12) {
		c.IndexAge = 1 + g.random.IntN(6)
	}
	return c
}

func (g *generator) drawRollback(prefix string) command {
	c := command{
		Kind: kindRollback, Prefix: prefix, HasPrune: g.drawChance(25), HasYes: g.drawChance(60),
		HasDeleteAdded: g.drawChance(6),
	}
	switch percent := g.random.IntN(100); {
	case percent < 45:
		c.Target = targetPrevious
	case percent < 65:
		c.Target = drawElement(g, tags)
	default:
		c.IndexAge = 1 + g.random.IntN(drawElement(g, []int{6, 20, 120}))
	}
	return c
}

// drawCommands returns one command, or a freeze with a few commands during it.
func (g *generator) drawCommands() []*command {
	if !g.drawChance(1) {
		return []*command{g.drawCommand()}
	}
	prefix := g.drawPrefix()
	freeze := command{Kind: kindFreeze, Prefix: prefix}
	if g.drawChance(50) {
		freeze = g.drawRollback(prefix)
		freeze.HasFreeze = true
	}
	return []*command{&freeze, g.drawCommand(), g.drawCommand(), g.drawCommand(), {Kind: kindUnfreeze, Prefix: prefix}}
}
