//go:build race

package archive

import "runtime"

// The race detector can crash when several threads run the timers of one synctest bubble (https://go.dev/issue/78156).
func init() { runtime.GOMAXPROCS(1) }
