package exchange

import (
	"math"
	"time"
)

// rateTimeConstant is the period over which a rateMeter averages.
const rateTimeConstant = 50 * time.Millisecond

// rateMeter is an exponential moving average of bytes per second. The zero value is ready for use.
type rateMeter struct {
	rate      float64 // as of updatedAt
	updatedAt time.Time
}

func (m *rateMeter) addBytes(now time.Time, byteCount int) {
	m.rate, m.updatedAt = m.getRate(now)+float64(byteCount)/rateTimeConstant.Seconds(), now
}

func (m *rateMeter) getRate(now time.Time) float64 {
	return m.rate * math.Exp(-now.Sub(m.updatedAt).Seconds()/rateTimeConstant.Seconds())
}
