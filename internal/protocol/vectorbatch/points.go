package vectorbatch

// points is one curve point per lane, in extended coordinates: (x/z, y/z), with t = xy/z.
type points struct{ x, y, z, t elements }

// addends is points in the form that an addition takes: y+x, y-x, 2z and 2dt.
type addends struct{ sum, difference, doubleZ, scaledT elements }

var identity = points{y: one, z: one}

// calculator holds the temporaries of point arithmetic, because the stack is not aligned to cache lines.
type calculator struct {
	a, b, c, d, e, f, g, h elements
	addends                addends
}

func (a *addends) setPoints(p *points) {
	addElements(&a.sum, &p.y, &p.x)
	subtractElements(&a.difference, &p.y, &p.x)
	addElements(&a.doubleZ, &p.z, &p.z)
	multiplyElements(&a.scaledT, &p.t, &curveD)
	addElements(&a.scaledT, &a.scaledT, &a.scaledT)
}

// addAddends adds q to p by the formula of RFC 8032, section 5.1.4. It holds for any two points of the curve.
func (c *calculator) addAddends(p *points, q *addends) {
	subtractElements(&c.a, &p.y, &p.x)
	addElements(&c.b, &p.y, &p.x)
	multiplyElements(&c.c, &p.t, &q.scaledT)
	multiplyElements(&c.d, &p.z, &q.doubleZ)
	multiplyElements(&c.a, &c.a, &q.difference)
	multiplyElements(&c.b, &c.b, &q.sum)
	subtractElements(&c.f, &c.d, &c.c)
	addElements(&c.g, &c.d, &c.c)
	subtractElements(&c.e, &c.b, &c.a)
	addElements(&c.h, &c.b, &c.a)
	multiplyElements(&p.x, &c.e, &c.f)
	multiplyElements(&p.y, &c.g, &c.h)
	multiplyElements(&p.t, &c.e, &c.h)
	multiplyElements(&p.z, &c.f, &c.g)
}

// addPoints adds q to p, which may be the same.
func (c *calculator) addPoints(p, q *points) {
	c.addends.setPoints(q)
	c.addAddends(p, &c.addends)
}

// sumLanes sets every lane of p to the sum of all lanes.
func (c *calculator) sumLanes(p *points) {
	for distance := 1; distance < laneCount; distance *= 2 {
		swapLanes := func(source *elements) (swapped elements) {
			for lane := range laneCount {
				swapped.setLane(lane, source.reduceLane(lane^distance))
			}
			return swapped
		}
		c.addPoints(p, &points{swapLanes(&p.x), swapLanes(&p.y), swapLanes(&p.z), swapLanes(&p.t)})
	}
}

func (p *points) isIdentity(lane int) bool {
	z := p.z.reduceLane(lane)
	return p.x.reduceLane(lane) == limbs{} && p.y.reduceLane(lane) == z && z != limbs{}
}

// decodePoints sets the first lanes to the points of terms, and the others to the identity. It fails if one is not on
// the curve. As ZIP-215 requires, it accepts y >= p, and a sign bit with x = 0.
func (p *points) decodePoints(terms []term) bool {
	*p = identity
	for lane := range terms {
		p.y.setLane(lane, decodeLimbs(&terms[lane].point))
	}
	// x^2 = u/v. The candidate u(uv)^((p-5)/8) is a root of u/v, of -u/v, or of neither.
	var u, v, product, rotatedX, negated elements
	multiplyElements(&u, &p.y, &p.y)
	multiplyElements(&v, &u, &curveD)
	subtractElements(&u, &u, &one)
	addElements(&v, &v, &one)
	multiplyElements(&product, &u, &v)
	raiseToRootExponent(&p.x, &product)
	multiplyElements(&p.x, &p.x, &u)
	multiplyElements(&rotatedX, &p.x, &squareRootOfMinusOne)
	multiplyElements(&product, &p.x, &p.x)
	multiplyElements(&product, &product, &v)
	subtractElements(&negated, &zero, &u)
	for lane := range terms {
		switch product.reduceLane(lane) {
		case u.reduceLane(lane):
		case negated.reduceLane(lane):
			p.x.copyLane(&rotatedX, lane)
		default:
			return false
		}
	}
	subtractElements(&negated, &zero, &p.x)
	for lane := range terms {
		if sign := uint64(terms[lane].point[31] >> 7); p.x.reduceLane(lane)[0]&1 != sign {
			p.x.copyLane(&negated, lane)
		}
	}
	multiplyElements(&p.t, &p.x, &p.y)
	return true
}
